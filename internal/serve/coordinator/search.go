package coordinator

import (
	"context"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
)

// SearchGroups returns the live, merged and retired groups whose ID or name contains text, ignoring case.
func (c *Coordinator) SearchGroups(ctx context.Context, text string) (api.GroupMatchList, error) {
	view, err := c.readTaskView(ctx)
	if err != nil {
		return api.GroupMatchList{}, err
	}
	exact, partial, lowerText := []api.GroupMatch{}, []api.GroupMatch{}, strings.ToLower(text)
	addMatch := func(group uint64, isLive bool) {
		match := api.GroupMatch{GroupLabel: view.GetLabel(group), Live: isLive}
		if match.Exact = text != "" && (match.FormatID() == text || match.Name == text); match.Exact {
			exact = append(exact, match)
		} else if strings.Contains(strings.ToLower(match.FormatID()+" "+match.Name), lowerText) {
			partial = append(partial, match)
		}
	}
	for _, seed := range view.Catalog.Seeds {
		if !seed.Spare {
			addMatch(seed.Id, true)
		}
	}
	for _, group := range slices.Backward(view.ListEndedGroups()) {
		addMatch(group, false)
	}
	matches := append(exact, partial...)
	return api.GroupMatchList{Groups: matches[:min(len(matches), api.MaxGroupMatches)]}, nil
}
