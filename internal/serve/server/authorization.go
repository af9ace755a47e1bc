package server

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/loopback"
	"github.com/acfl/acfl/internal/serve/auth"
)

// authorizeRequest returns the caller, if it may call r. It also validates {client_id} and stores it in e.
func (s *Server) authorizeRequest(r route, e *exchange) (auth.Identity, error) {
	e.clientID = cmp.Or(e.request.PathValue(slashClientIDName), e.request.PathValue("client_id"))
	identity, err := s.authenticateRequest(r, e)
	if err != nil {
		return identity, err
	}
	if !slices.Contains(r.roles, identity.Role) {
		return identity, api.NewProblem(api.CodeForbidden,
			"a token with the role %s cannot call %s; expected one of %v", identity.Role, r.pattern, r.roles)
	}
	if e.clientID == "" {
		return identity, nil
	}
	if identity.Role == auth.RoleClient && identity.ClientID != e.clientID {
		return identity, api.NewProblem(api.CodeForbidden, "the token's sub claim is not the client_id of the path")
	}
	return identity, auth.ValidateClientID(e.clientID)
}

func (s *Server) authenticateRequest(r route, e *exchange) (auth.Identity, error) {
	scheme, token, _ := strings.Cut(e.request.Header.Get("Authorization"), " ")
	if s.options.Verifier == nil {
		if err := s.checkOrigin(e.request); err != nil {
			return auth.Identity{}, api.NewProblem(api.CodeForbidden, "%v", err)
		}
		if r.roles[0] == auth.RoleClient {
			return auth.Identity{Role: auth.RoleClient, ClientID: e.clientID, IsCohortMember: auth.HasCohortClaim(token)}, nil
		}
		return auth.Identity{Role: auth.RoleAdmin}, nil
	}
	if !strings.EqualFold(scheme, "Bearer") {
		return auth.Identity{}, api.NewProblem(api.CodeUnauthenticated, `the request needs the header "Authorization: Bearer TOKEN"`)
	}
	identity, err := s.options.Verifier.Verify(strings.TrimSpace(token))
	if err != nil {
		return identity, api.NewProblem(api.CodeUnauthenticated, "%v", err)
	}
	return identity, nil
}

// checkOrigin keeps web pages from using a node that needs no token. A page that rebinds its DNS name to
// a loopback address is same-origin with the node, so only Host reveals it. With TLS the certificate stops that page.
func (s *Server) checkOrigin(request *http.Request) error {
	if s.options.TLS == nil && !loopback.IsHost((&url.URL{Host: request.Host}).Hostname()) {
		return fmt.Errorf("without authentication the Host header must be localhost or a loopback address, got %.100q", request.Host)
	}
	return s.crossOrigin.Check(request)
}

// markAuthenticated lifts the limits on anonymous callers from the request and its connection.
func (e *exchange) markAuthenticated() {
	e.isAuthenticated = true
	exemptFromStallLimit(e.ctx)
	getConnectionRecord(e.ctx).metered.account.markAuthenticated()
}
