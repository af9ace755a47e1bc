package grouping

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/acfl/acfl/internal/learn/privacy"
)

// ClientKey is the fixed-size hash of a client ID.
type ClientKey [16]byte

// ComputeClientKey returns the key by which the ledger and the reviewer know a client.
func ComputeClientKey(clientID string) ClientKey {
	digest := sha256.Sum256([]byte(clientID))
	return ClientKey(digest[:])
}

// GetContributorID returns the short form of the key that a seed's state stores.
func (k ClientKey) GetContributorID() uint64 {
	return binary.LittleEndian.Uint64(k[:]) ^ binary.LittleEndian.Uint64(k[8:])
}

// BalanceOne is the fixed-point balance weight 1.
const BalanceOne = 1 << 16

// balanceHorizon is the gap between a client's updates that earns full weight, in updates for
// each known client.
const balanceHorizon = 3

// ComputeBalance returns the weight, in [1, BalanceOne], that offsets frequent reporting. With x the
// gap since the client's last update as a share of the horizon, it is x squared.
//
// A weight of x would give all clients weight at the same rate, but only in the long run: a rare
// client is credited for a gap once it ends, so for the first days busy clients would still hold
// a third of the weight. It uses integers only, because the ledger calls it.
func ComputeBalance(updatesSinceLast, clientCount uint64, isFirst bool) uint32 {
	horizon := balanceHorizon * min(clientCount, math.MaxUint64/balanceHorizon)
	if isFirst || updatesSinceLast >= horizon {
		return BalanceOne
	}
	high, low := bits.Mul64(updatesSinceLast, BalanceOne)
	share, _ := bits.Div64(high, low, horizon)
	return uint32(max(share*share/BalanceOne, 1))
}

// ComputePrivateBalance replaces ComputeBalance in a private task, where no weight may depend on other clients.
func ComputePrivateBalance(gap uint64) uint32 { return uint32(gap * BalanceOne / privacy.MaxGap) }

// Update is the input of the rules for an accepted update, apart from its vectors.
type Update struct {
	Client ClientKey
	Outcome
	Balance uint32
	// GapSeconds is the result of ComputeGap, or nil if the ledger did not record it.
	GapSeconds *uint32
	// IsFormat5 is aggregator.Update.IsFormat5.
	IsFormat5 bool
	// PreviousGroup is the live group of the client's previous update. It may be 0 if that is Group.
	PreviousGroup uint64
	// BaseGroup is the group whose model the client trained from, and BaseMass is that group's
	// absorbed mass at the check-in.
	BaseGroup uint64
	BaseMass  float64
	// BaseVersion is the version of the check-in, or 0 if the ingress did not record it.
	BaseVersion uint64
	// IsBaseLagging, IsBaseInitial and IsEvaluator are the flags of the engine.Base.
	IsBaseLagging, IsBaseInitial, IsEvaluator bool
	// IsBaseDiscarded is set if the model that the client trained from was discarded: by the caller for a restore, and by PlanEpoch for a rollback.
	IsBaseDiscarded  bool
	StalenessSeconds float32
	DeltaNorm        float32
	ExampleCount     uint32
	// Alignment is the result of Pool.MeasureAlignment, or nil if the ingress did not measure it.
	Alignment *int32
	// ServedLoss and LocalLoss are nil unless the client reported them.
	ServedLoss, LocalLoss *float32
	// Locale is the client's normalized hint, or empty.
	Locale string
	// IsProtected is set in a private task, unless the client is in the grouping cohort. Such an update affects no seed and no review.
	IsProtected bool
	// WasErased is set if an operator has ever erased the client.
	WasErased bool
	// FormerGroup is the client's group in the predecessor task if this is its first update, and otherwise 0.
	FormerGroup uint64
}

// GetWeight returns Balance as a number in (0, 1].
func (u *Update) GetWeight() float64 {
	return float64(min(max(u.Balance, 1), BalanceOne)) / BalanceOne
}

// Statistics layout, little-endian. An absent loss is NaN. A seed ID is a uvarint.
//
//	version  winner  rival  base  BaseMass  Distance  staleness  norm  examples  served  local
//	u8       ID      ID     ID    f64       f32       f32        f32   u32       f32     f32
const (
	statisticsVersion = 2
	// statisticsTailBytes follow the seed IDs.
	statisticsTailBytes = 32
)

// MarshalStatistics encodes the fields in the statistics layout.
func (u *Update) MarshalStatistics() []byte {
	data := append(make([]byte, 0, 2*statisticsTailBytes), statisticsVersion)
	for _, id := range [...]uint64{u.Winner, u.Rival, u.BaseGroup} {
		data = binary.AppendUvarint(data, id)
	}
	data = binary.LittleEndian.AppendUint64(data, math.Float64bits(u.BaseMass))
	for _, word := range [...]uint32{
		math.Float32bits(u.SquaredDistance), math.Float32bits(u.StalenessSeconds), math.Float32bits(u.DeltaNorm),
		u.ExampleCount, encodeLoss(u.ServedLoss), encodeLoss(u.LocalLoss),
	} {
		data = binary.LittleEndian.AppendUint32(data, word)
	}
	return data
}

// UnmarshalStatistics sets the fields that MarshalStatistics encodes.
func (u *Update) UnmarshalStatistics(data []byte) error {
	if len(data) == 0 || data[0] != statisticsVersion {
		return fmt.Errorf("update statistics %x do not have version %d", data, statisticsVersion)
	}
	order, tail := binary.LittleEndian, data[1:]
	for _, id := range [...]*uint64{&u.Winner, &u.Rival, &u.BaseGroup} {
		var byteCount int
		if *id, byteCount = binary.Uvarint(tail); byteCount <= 0 {
			return fmt.Errorf("update statistics %x have a malformed seed ID", data)
		}
		tail = tail[byteCount:]
	}
	if len(tail) != statisticsTailBytes {
		return fmt.Errorf("update statistics have %d bytes after the seed IDs; expected %d", len(tail), statisticsTailBytes)
	}
	u.BaseMass = math.Float64frombits(order.Uint64(tail))
	u.SquaredDistance = math.Float32frombits(order.Uint32(tail[8:]))
	u.StalenessSeconds = math.Float32frombits(order.Uint32(tail[12:]))
	u.DeltaNorm = math.Float32frombits(order.Uint32(tail[16:]))
	u.ExampleCount = order.Uint32(tail[20:])
	u.ServedLoss, u.LocalLoss = decodeLoss(order.Uint32(tail[24:])), decodeLoss(order.Uint32(tail[28:]))
	return nil
}

func encodeLoss(loss *float32) uint32 {
	if loss == nil {
		return math.Float32bits(float32(math.NaN()))
	}
	return math.Float32bits(*loss)
}

func decodeLoss(word uint32) *float32 {
	loss := math.Float32frombits(word)
	if math.IsNaN(float64(loss)) {
		return nil
	}
	return &loss
}
