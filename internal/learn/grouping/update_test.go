package grouping

import (
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestValidateNamesEveryKey(t *testing.T) {
	require.NoError(t, DefaultConfig().Validate())
	for field := range reflect.TypeFor[Config]().Fields() {
		config := DefaultConfig()
		if value := reflect.ValueOf(&config).Elem().FieldByIndex(field.Index); value.CanFloat() {
			value.SetFloat(math.NaN())
		} else {
			value.SetInt(-1)
		}
		key := field.Tag.Get("toml")
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), key) || field.Tag.Get("json") != key {
			t.Errorf("field %s with the keys %s gave the error %v; expected one key, which the error names", field.Name, field.Tag, err)
		}
	}
}

func TestBalanceIsBoundedAndMonotonic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		clientCount := rapid.Uint64().Draw(t, "clientCount")
		longGap := rapid.Uint64().Draw(t, "longGap")
		low := ComputeBalance(rapid.Uint64Max(longGap).Draw(t, "shortGap"), clientCount, false)
		high := ComputeBalance(longGap, clientCount, false)
		if low < 1 || low > high || high > BalanceOne || ComputeBalance(longGap, clientCount, true) != BalanceOne {
			t.Fatalf("the balances are %d for the shorter gap and %d for the longer", low, high)
		}
	})
}

func TestBusyClientsHoldAtMostQuarterOfWeight(t *testing.T) {
	const clientCount, busyCount = 5000, 1000
	random := rand.New(rand.NewPCG(1, 1))
	lastIndexes := map[int]uint64{}
	var busyWeight, totalWeight float64
	for index := uint64(1); index <= 100*clientCount; index++ {
		client := random.IntN(busyCount)
		if random.Float64() >= 0.7 {
			client = busyCount + random.IntN(clientCount-busyCount)
		}
		lastIndex, isKnown := lastIndexes[client]
		lastIndexes[client] = index
		weight := float64(ComputeBalance(index-lastIndex, uint64(len(lastIndexes)), !isKnown))
		if totalWeight += weight; client < busyCount {
			busyWeight += weight
		}
		if share := busyWeight / totalWeight; index%(10*clientCount) == 0 && (share > 0.25 || share < 0.08) {
			t.Errorf("after %d updates the busy clients hold %.3f of the weight; expected 0.08 to 0.25", index, share)
		}
	}
}

func TestStatisticsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.Make[Update]().Draw(t, "update")
		decoded := Update{Client: expected.Client, Outcome: Outcome{Group: expected.Group}, Balance: expected.Balance, Alignment: expected.Alignment}
		decoded.BaseVersion, decoded.IsBaseDiscarded, decoded.FormerGroup = expected.BaseVersion, expected.IsBaseDiscarded, expected.FormerGroup
		decoded.IsBaseLagging, decoded.IsEvaluator, decoded.Locale = expected.IsBaseLagging, expected.IsEvaluator, expected.Locale
		decoded.IsBaseInitial, decoded.GapSeconds, decoded.PreviousGroup = expected.IsBaseInitial, expected.GapSeconds, expected.PreviousGroup
		decoded.IsProtected, decoded.WasErased, decoded.IsFormat5 = expected.IsProtected, expected.WasErased, expected.IsFormat5
		if err := decoded.UnmarshalStatistics(expected.MarshalStatistics()); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Fatalf("decoded %+v with the error %v; expected %+v", decoded, err, expected)
		}
	})
}

func TestUnknownFormatsAreRefused(t *testing.T) {
	var update Update
	data := update.MarshalStatistics()
	if update.UnmarshalStatistics(data[:len(data)-1]) == nil {
		t.Error("truncated statistics were accepted")
	}
	if data[0]++; update.UnmarshalStatistics(data) == nil {
		t.Error("statistics of a later version were accepted")
	}
	for _, state := range [][]byte{nil, {0xff}, {0x08, seedStateVersion + 1}} {
		if _, err := UnmarshalSeed(1, state, nil); err == nil {
			t.Errorf("the seed state %x was accepted", state)
		}
	}
}
