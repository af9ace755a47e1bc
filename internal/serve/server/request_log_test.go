package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/testutil/require"
)

const testTraceparent = "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01"

// startLoggingServer returns a function that returns the log's lines that contain a text.
func startLoggingServer(t *testing.T, coordinator Coordinator, verifier *auth.Verifier) (*fixture, func(text string) []string) {
	path := filepath.Join(t.TempDir(), "log")
	file := require.Value(os.Create(path))
	t.Cleanup(func() { file.Close() })
	f := startServer(t, coordinator, func(options *Options) {
		options.Logger, options.Verifier = slog.New(slog.NewTextHandler(file, nil)), verifier
	})
	return f, func(text string) (lines []string) {
		for line := range strings.Lines(string(require.Value(os.ReadFile(path)))) {
			if strings.Contains(line, text) {
				lines = append(lines, line)
			}
		}
		return lines
	}
}

func (f *fixture) requestProblem(target string, header ...string) (problem api.Problem) {
	require.NoError(f, json.Unmarshal(f.sendRequest(target, strings.NewReader("body"), header...).body, &problem))
	return problem
}

func TestErrorAndLogShareRequestIDAndTraceparent(t *testing.T) {
	shared := api.NewProblem(api.CodeTicketExpired, "test")
	errorsByTicket := map[string]error{"refused": shared, "failed": errors.New("disk error")}
	f, findLines := startLoggingServer(t, &fakeCoordinator{upload: func(request api.UploadRequest) (api.Receipt, error) {
		return api.Receipt{}, errorsByTicket[request.Ticket]
	}}, nil)
	for ticket := range errorsByTicket {
		for sent, expected := range map[string]string{testTraceparent: testTraceparent, testTraceparent + "0": "", "": ""} {
			problem := f.requestProblem("PUT /v1/clients/alice/updates/1",
				api.HeaderTicket, ticket, api.HeaderExampleCount, "1", "traceparent", sent)
			require.True(t, len(problem.RequestID) == 16 && problem.Traceparent == expected, "got %+v for %q", problem, sent)
			require.ErrorContains(t, &problem, "(request ID "+problem.RequestID+")")
			lines := findLines("request_id=" + problem.RequestID)
			require.True(t, len(lines) == 1, "the log has %q for %+v, expected one line", lines, problem)
			_, logged, _ := strings.Cut(strings.TrimSpace(lines[0]), "traceparent=")
			require.True(t, logged == expected && strings.Contains(lines[0], "request "+ticket), "the log has %q for %q", lines, sent)
		}
	}
	require.True(t, shared.RequestID == "", "the reply changed a problem that other requests share")
	require.True(t, len(findLines("alice")) == 0, "the log names the client")
}

func TestFrequentRefusalNeitherFloodsTheLogNorHidesAnother(t *testing.T) {
	coordinator := &fakeCoordinator{}
	coordinator.isSaturated.Store(true)
	f, findLines := startLoggingServer(t, coordinator, nil)
	const requestCount = 3 * problemLogBurst
	for range requestCount {
		f.requestProblem("POST /v1/clients/alice/checkins")
	}
	lineCount := len(findLines("code=overloaded"))
	require.True(t, lineCount >= problemLogBurst && lineCount < 2*problemLogBurst, "%d refusals wrote %d lines", requestCount, lineCount)
	problem := f.requestProblem("PUT /v1/clients/alice/updates/0")
	require.True(t, len(findLines("request_id="+problem.RequestID)) == 1, "the log lacks %+v", problem)
}

func TestLogNamesCauseOfRefusalButNoClientData(t *testing.T) {
	errorsByTicket := map[string]error{
		"overloaded": api.NewProblem(api.CodeOverloaded, "publication is stalled"),
		"wrapped":    fmt.Errorf("%w: %w", api.NewProblem(api.CodeOverloaded, "no space"), errors.New("disk error")),
		"invalid":    api.NewProblem(api.CodeValueTooLarge, "a value has the magnitude 12345.5"),
	}
	verifier, tokens := createTokens(t)
	f, findLines := startLoggingServer(t, &fakeCoordinator{upload: func(request api.UploadRequest) (api.Receipt, error) {
		return api.Receipt{}, errorsByTicket[request.Ticket]
	}}, verifier)
	token := tokens[auth.RoleClient]
	for _, c := range []struct{ ticket, token, expected string }{
		{"overloaded", token, `code=overloaded cause="publication is stalled"`},
		{"wrapped", token, `code=overloaded cause="no space: disk error"`},
		{"invalid", token, "code=value_too_large route="},
		{"overloaded", token + "AAAA", `code=unauthenticated cause="token signature is invalid`},
	} {
		problem := f.requestProblem("PUT /v1/clients/alice/updates/1",
			api.HeaderTicket, c.ticket, api.HeaderExampleCount, "1", "Authorization", "Bearer "+c.token)
		lines := findLines("request_id=" + problem.RequestID)
		require.True(t, len(lines) == 1 && strings.Contains(lines[0], c.expected), "the log has %q, expected %q", lines, c.expected)
	}
	for _, secret := range []string{"alice", "12345.5", token} {
		require.True(t, len(findLines(secret)) == 0, "the log holds %q", secret)
	}
}
