package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBasesStayWithinTheirLimitsAndKeepLongLivedHeads(t *testing.T) {
	const limitBytes, hourMilliseconds = 1000, 3600 * 1000
	for seed := range uint64(50) {
		random, now := rand.New(rand.NewPCG(seed, 1)), uint64(0)
		var bases []*ledgerpb.Base
		// Three heads last a day each. A day of short ones follows.
		for index := range 300 {
			bodyBytes := 1 + random.Uint64N(limitBytes/minBaseCount>>(seed%4))
			added := &ledgerpb.Base{Etag: fmt.Sprint(index), Body: []byte{1}, BodyBytes: bodyBytes, StartMilliseconds: now}
			previous, formatted := bases, fmt.Sprint(bases)
			bases = appendBase(bases, added, limitBytes)
			require.True(t, fmt.Sprint(previous) == formatted, "appendBase has modified its argument")
			if now += random.Uint64N(hourMilliseconds / 6); index < 3 {
				now += 24 * hourMilliseconds
			}
			var byteCount uint64
			for _, base := range bases {
				byteCount += base.BodyBytes
			}
			require.True(t, byteCount <= limitBytes && len(bases) <= maxBaseCount && bases[len(bases)-1] == added,
				"the bases are %v", bases)
		}
		for _, etag := range []string{"0", "1", "2"} {
			require.True(t, slices.ContainsFunc(bases, func(base *ledgerpb.Base) bool { return base.Etag == etag }),
				"base %s was dropped", etag)
		}
	}
}

func TestHeadsOfEqualDurationAreDroppedInOrder(t *testing.T) {
	var bases []*ledgerpb.Base
	for index := range uint64(10) {
		bases = appendBase(bases,
			&ledgerpb.Base{Etag: fmt.Sprint(index), Body: []byte{1}, BodyBytes: 1, StartMilliseconds: 1000 * index}, 3)
	}
	require.True(t, len(bases) == 3 && bases[0].Etag == "7", "the bases are %v, expected the last three", bases)
}
