# Build from the repository root: docker build --file deploy/Dockerfile --tag acfl:0.4.0 .
FROM --platform=$BUILDPLATFORM docker.io/library/golang:1.26 AS build
ARG TARGETARCH
ENV CGO_ENABLED=0 GOARCH=$TARGETARCH
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY api api
COPY client client
COPY cmd cmd
COPY internal internal
RUN go build -trimpath -ldflags "-s -w" -o /acfl ./cmd/acfl

FROM scratch
COPY --from=build /acfl /acfl
# "acfl backup" verifies a bucket's certificate with these.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER 65532:65532
# Clients and operators use 8443; the other nodes use 8444.
EXPOSE 8443 8444
ENTRYPOINT ["/acfl"]
CMD ["serve", "--config", "/etc/acfl/acfl.toml"]
