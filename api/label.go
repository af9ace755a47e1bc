package api

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxGroupNameLength is the most Unicode code points in a group's name.
const MaxGroupNameLength = 64

// GroupLabel identifies a group to an operator.
type GroupLabel struct {
	ID uint64 `json:"id"`
	// ShortID is set if the group was created after a restore, and so has an ID of 16 digits.
	// "r2.5" is the fifth group created after the second restore.
	ShortID string `json:"short_id,omitempty"`
	Name    string `json:"name,omitempty"`
}

// FormatID returns ShortID if it is set, and otherwise ID.
func (l GroupLabel) FormatID() string { return cmp.Or(l.ShortID, strconv.FormatUint(l.ID, 10)) }

// String returns FormatID, followed by any name in parentheses.
func (l GroupLabel) String() string {
	if l.Name == "" {
		return l.FormatID()
	}
	return l.FormatID() + " (" + l.Name + ")"
}

// GetLabel returns the group's label.
func (g Group) GetLabel() GroupLabel { return GroupLabel{ID: g.ID, ShortID: g.ShortID, Name: g.Name} }

// MaxGroupMatches bounds GroupMatchList.Groups.
const MaxGroupMatches = 1000

// GroupMatchList is the reply to GET /v1/groups/search. Exact matches are first, and within each kind live groups precede ended ones.
type GroupMatchList struct {
	Groups []GroupMatch `json:"groups"`
}

// GroupMatch is a group whose ID or name contains the text of a search.
type GroupMatch struct {
	GroupLabel
	// Live is false for a merged or retired group.
	Live bool `json:"live"`
	// Exact reports that the text is the whole ID or name.
	Exact bool `json:"exact"`
}

var groupIDPattern = regexp.MustCompile(`^(r\d+\.)?\d+$`)

// ValidateGroupName returns the reason why a rename cannot use name, or nil. The empty name is valid.
func ValidateGroupName(name string) error {
	isForbidden := func(character rune) bool {
		return character == utf8.RuneError || unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control)
	}
	switch length := utf8.RuneCountInString(name); {
	case length > MaxGroupNameLength:
		return fmt.Errorf("name has %d characters, expected at most %d", length, MaxGroupNameLength)
	case strings.ContainsFunc(name, isForbidden):
		return fmt.Errorf("name %q contains a control character or invalid UTF-8", name)
	case name != strings.TrimSpace(name):
		return fmt.Errorf("name %q starts or ends with white space", name)
	case groupIDPattern.MatchString(name):
		return fmt.Errorf("name %q has the form of a group ID", name)
	}
	return nil
}
