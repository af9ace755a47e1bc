package grouping

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"pgregory.net/rapid"
)

// Two histories differ only in the loss of one update. With its client's weight known, an operator who reads the mean
// after every epoch could compute that loss from a change in which it has most of the weight.
func TestNoChangeOfMeanLossIsOneClients(t *testing.T) {
	const lossDifference = 1000
	rapid.Check(t, func(t *rapid.T) {
		signature, target := []float32{3, 4}, ClientKey{0, 1, 2, 3, 4, 5, 6, 7}
		pools := [2]*Pool{newTestPool(signature), newTestPool(signature)}
		minClientCount := pools[0].config.MinReleaseClients
		waitingClients := map[ClientKey]bool{}
		var previous [2]float64
		for range rapid.IntRange(1, 30).Draw(t, "epoch count") {
			var updates []Update
			for _, client := range rapid.SliceOfN(rapid.ByteRange(0, 8), 0, 6).Draw(t, "clients") {
				update := Update{Client: target, Outcome: Outcome{Group: 1}, BaseGroup: 1}
				update.Client[0], update.Balance = client, rapid.Uint32Range(1, BalanceOne).Draw(t, "balance")
				updates, waitingClients[update.Client] = append(updates, update), true
			}
			var means [2]float64
			for variant := range pools {
				for index := range updates {
					if updates[index].ServedLoss = new(float32(1)); variant == 1 && updates[index].Client == target {
						*updates[index].ServedLoss += lossDifference
					}
				}
				pools[variant] = NewPool(pools[variant].config, []*Seed{pools[variant].PlanEpoch(updates, 0).AdvanceSeed(1, nil)})
				means[variant] = pools[variant].GetSeed(1).state.ServedLoss.GetValue()
			}
			if len(waitingClients) >= minClientCount {
				if clear(waitingClients); math.Abs(means[0]-1) > 1e-9 {
					t.Fatalf("the mean of losses of 1 is %v", means[0])
				}
			} else if means != previous {
				t.Fatalf("%d clients changed the means from %v to %v", len(waitingClients), previous, means)
			}
			if share := (means[1] - means[0]) / lossDifference; share > 1/float64(minClientCount)+1e-9 {
				t.Fatalf("one client has the share %v of the mean, expected at most 1/%d", share, minClientCount)
			}
			previous = means
		}
		key := binary.LittleEndian.AppendUint64(nil, target.GetContributorID())
		seed := pools[1].GetSeed(1)
		if bytes.Contains(seed.MarshalState(), key) != waitingClients[target] {
			t.Fatalf("the presence of the client's key is not that of its row, %t", waitingClients[target])
		}
		for _, remainder := range []*Seed{pools[1].EraseClient(target).GetSeed(1), seed.StripClients()} {
			if bytes.Contains(remainder.MarshalState(), key) {
				t.Fatal("the client's key remains after an erasure, or in a checkpoint")
			}
		}
	})
}

func TestMeanLossForgetsByReportsWhateverTheirBalance(t *testing.T) {
	for _, balance := range []uint32{BalanceOne, BalanceOne / 9, BalanceOne / 2500} {
		pool := newTestPool([]float32{3, 4})
		for round := range 25 {
			var updates []Update
			for client := range byte(10) {
				update := Update{Client: ClientKey{client}, Outcome: Outcome{Group: 1}, BaseGroup: 1, Balance: balance, ServedLoss: new(float32(2))}
				if round == 0 {
					update.Balance, *update.ServedLoss = BalanceOne, 3
				}
				updates = append(updates, update)
			}
			pool = NewPool(pool.config, []*Seed{pool.PlanEpoch(updates, 0).AdvanceSeed(1, nil)})
		}
		if actual := pool.GetSeed(1).state.ServedLoss.GetValue(); actual > 2.01 {
			t.Errorf("10 losses of 3 and 240 of 2, with the balance %d, have the mean %.3f", balance, actual)
		}
	}
}
