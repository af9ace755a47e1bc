package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestExpiryCoversAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issueCertificate, authorityExpiry := createAuthority(t), time.Now().Add(authorityLifetime)
		certificates := require.Value(LoadCertificates(issueCertificate(1), 1))
		actual := certificates.GetExpiry()
		require.True(t, actual.Equal(time.Now().Add(certificateLifetime)),
			"the expiry is %v, expected that of the node's certificate", actual)

		time.Sleep(authorityLifetime - time.Hour)
		issueCertificate(1)
		require.NoError(t, certificates.Reload())
		actual = certificates.GetExpiry()
		require.True(t, actual.Equal(authorityExpiry),
			"the expiry is %v after a renewal, expected the authority's %v", actual, authorityExpiry)
	})
}
