package grouping

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Each client's signature is its own axis, so a centroid's elements are the true shares of the clients.
func TestErasedSignatureRemainsOnlyInAggregate(t *testing.T) {
	const clientCount = 8
	rapid.Check(t, func(t *rapid.T) {
		config := DefaultConfig()
		config.InitialSeeds, config.SpareSeeds, config.RivalPush = 4, 0, 0
		config.MinReleaseClients = rapid.IntRange(2, 6).Draw(t, "min_release_clients")
		pool := NewPool(config, NewInitialSeeds(config, clientCount, 1))
		drawClient := func(t *rapid.T) byte { return rapid.ByteRange(0, clientCount-1).Draw(t, "client") }
		drawGroup := func(t *rapid.T) uint64 { return rapid.SampledFrom(pool.ListGroups()).Draw(t, "group").ID }
		t.Repeat(map[string]func(*rapid.T){
			"upload": func(t *rapid.T) {
				client, group, signature := drawClient(t), drawGroup(t), make([]float32, clientCount)
				signature[client] = 1
				update := Update{Client: ClientKey{client}, Outcome: Outcome{Group: group, Winner: group, SquaredDistance: 1}}
				update.Balance = rapid.Uint32Range(BalanceOne/100, BalanceOne).Draw(t, "balance")
				pool, _ = advancePool(pool, []Update{update}, [][]float32{signature}, 0)
			},
			"merge": func(t *rapid.T) {
				intent := Intent{Type: api.EventMerge, Group: drawGroup(t), Successor: drawGroup(t)}
				if next, _, err := pool.ApplyIntent(intent, 0, 0); err == nil {
					pool = next
				}
			},
			"erase": func(t *rapid.T) {
				client, former := drawClient(t), pool
				pool = pool.EraseClient(ClientKey{client})
				for _, seed := range former.ListSeeds() {
					// A random centroid has elements far below any share.
					shares := slices.DeleteFunc(slices.Clone(seed.Centroid), func(share float32) bool { return share < 1e-5 })
					hasClient, isKept := seed.Centroid[client] >= 1e-5, slices.Equal(pool.GetSeed(seed.ID).Centroid, seed.Centroid)
					isAggregate := len(shares) >= config.MinReleaseClients
					if hasClient && !isAggregate && isKept || !hasClient && !isKept && seed.state.CentroidMass > 0 ||
						isAggregate && slices.Max(shares) < minDominantShare-1e-5 && !isKept {
						t.Fatalf("client %d is erased, and the centroid %v is kept: %t", client, seed.Centroid, isKept)
					}
				}
			},
		})
	})
}

func TestErasureResetsCentroidThatClientDominates(t *testing.T) {
	pool := newTestPool([]float32{1})
	for range 20 * int(pool.config.CentroidMemory) {
		pool, _ = advancePool(pool, newFreshUpdates(pool, 1), [][]float32{{5}}, 0)
	}
	require.True(t, pool.EraseClient(ClientKey{1}).GetSeed(1).state.CentroidMass > 0, "another client's erasure reset the centroid")
	require.True(t, pool.EraseClient(ClientKey{}).GetSeed(1).state.CentroidMass == 0, "the centroid outlasts its only client")
}

func TestMapRevealsNoSignature(t *testing.T) {
	computePositions := func(secret float32, clients ...*ClientShare) map[uint64][2]float64 {
		seeds := newTestPool([]float32{0, 0}, []float32{3, 0}, []float32{0, 4 + secret}).ListSeeds()
		seeds[2].state.CentroidClients = clients
		return NewPool(DefaultConfig(), seeds).ComputeMapPositions()
	}
	client := &ClientShare{Client: 1, Share: 1}
	require.True(t, maps.Equal(computePositions(0, client), computePositions(9, client)), "a personal centroid moves the map")
	// Each of the 6 coordinates can cross a line of the grid once.
	distinctMaps := map[string]bool{}
	for step := range 100 {
		distinctMaps[fmt.Sprint(computePositions(1e-4*float32(step)))] = true
	}
	require.True(t, len(distinctMaps) <= 7, "100 small changes of a centroid give %d maps", len(distinctMaps))
	require.True(t, !maps.Equal(computePositions(0), computePositions(1)), "a large change of a centroid does not move the map")
}
