package auth

import (
	"fmt"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestDatesBeyondInt64KeepTheirOrder(t *testing.T) {
	settings, signer, _ := createSettings(t)
	verifier := require.Value(NewVerifier(settings, discardLogger))
	// The first value fits an int64, but overflows in time.Unix.
	for _, seconds := range []float64{9.223372e18, 1e19, 1e300, -1e19} {
		for claim, isValid := range map[string]bool{"nbf": seconds < 0, "exp": seconds > 0, "iat": true} {
			t.Run(fmt.Sprint(claim, "=", seconds), func(t *testing.T) {
				claims := jwt.MapClaims{"sub": "alice", "exp": time.Now().Add(time.Hour).Unix()}
				claims[claim] = seconds
				token := jwt.NewWithClaims(signer.method, claims)
				token.Header["kid"] = signer.KeyID
				var expected Identity
				if isValid {
					expected = aliceIdentity
				}
				requireIdentity(t, verifier, require.Value(token.SignedString(signer.key)), expected)
			})
		}
	}
}
