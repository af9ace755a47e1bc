package auth

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/golang-jwt/jwt/v5"
)

// maxDateSeconds is far from any real date, and from an overflow of time.Time.
const maxDateSeconds = 1 << 53

// clientClaims are the claims that a node reads. Any other claim may have any value.
type clientClaims struct {
	jwt.RegisteredClaims
	IsCohortMember bool `json:"acfl_grouping,omitzero"`
}

// UnmarshalJSON matches names case-sensitively and takes the last of duplicates, as RFC 7519 requires.
// With encoding/json, a private claim "Sub" would replace sub.
func (c *clientClaims) UnmarshalJSON(data []byte) error {
	var values map[string]jsontext.Value
	if err := json.Unmarshal(data, &values, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)); err != nil {
		return err
	}
	// Some identity providers issue every custom claim as a string.
	if text := string(values["acfl_grouping"]); text == `"true"` || text == `"false"` {
		values["acfl_grouping"] = jsontext.Value(strings.Trim(text, `"`))
	}
	for _, claim := range []struct {
		name, expectedType string
		target             any
	}{
		{"sub", "a string of valid Unicode", &c.Subject},
		{"iss", "a string", &c.Issuer},
		{"aud", "a string or an array of strings", &c.Audience},
		{"exp", "a number of seconds", &c.ExpiresAt},
		{"nbf", "a number of seconds", &c.NotBefore},
		{"acfl_grouping", "true or false", &c.IsCohortMember},
	} {
		if value, found := values[claim.name]; found && json.Unmarshal(value, claim.target, dateUnmarshaler) != nil {
			return fmt.Errorf("the %s claim must be %s", claim.name, claim.expectedType)
		}
	}
	return nil
}

// dateUnmarshaler clamps exp and nbf. In package jwt, a date near or beyond the range of int64 overflows into the past.
var dateUnmarshaler = json.WithUnmarshalers(json.UnmarshalFunc(func(data []byte, date *jwt.NumericDate) error {
	if err := date.UnmarshalJSON(data); err != nil {
		return err
	}
	// Package jwt also accepts a number in quotes.
	if seconds, err := strconv.ParseFloat(strings.Trim(string(data), `"`), 64); err == nil && math.Abs(seconds) > maxDateSeconds {
		date.Time = time.Unix(int64(math.Copysign(maxDateSeconds, seconds)), 0)
	}
	return nil
}))

// HasCohortClaim reads Identity.IsCohortMember from a token without verifying it, for a node without authentication.
func HasCohortClaim(token string) bool {
	var claims clientClaims
	_, _, err := jwt.NewParser().ParseUnverified(token, &claims)
	return err == nil && claims.IsCohortMember
}
