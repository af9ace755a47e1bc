package catalog

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
)

// A returning client downloads the difference from its base, which is the last head that it received. A head's values
// are soon collected, so its owner also stores its packed body as a blob, which the group's record lists.
// Any node can then encode the difference from a listed base, after the loss of any minority. See journal/stored-bases.md.

const (
	// A group's bases take at most baseBytesPerParameter together, and one of them a quarter of that.
	baseBytesPerParameter, minBaseCount = 4, 4
	// maxBaseCount bounds the group's record.
	maxBaseCount = 16
	// typicalAbsenceMilliseconds is the time after which half of a head's clients are assumed to have returned.
	typicalAbsenceMilliseconds = 24 * 3600 * 1000
)

// BoundBaseBytes returns the most bytes that the bases of one group of state take, and that one base takes.
// Both are 0 if the task stores none: its clients get no packed model by default, or no difference.
func BoundBaseBytes(state *engine.State) (groupBytes, bodyBytes int64) {
	if state.Privacy != nil || state.Layout.ParameterCount < client.MinPackedParameterCount {
		return 0, 0
	}
	groupBytes = baseBytesPerParameter * int64(state.Layout.ParameterCount)
	return groupBytes, groupBytes / minBaseCount
}

// decodeBases sets the fields for the bases of s.View, without those for which isLost is true.
func (s *State) decodeBases(isLost func(engine.Vector) bool) {
	s.groupBases, s.storedBases = map[uint64][]*ledgerpb.Base{}, map[string]*ledgerpb.Base{}
	for _, seed := range s.View.Catalog.Seeds {
		for _, base := range seed.Bases {
			if len(base.Body) > 0 && isLost(blobVector{digest: base.Body}) {
				s.HasLostBase = true
				continue
			}
			if s.groupBases[seed.Id] = append(s.groupBases[seed.Id], base); len(base.Body) > 0 {
				s.storedBases[base.Etag] = base
			}
		}
	}
}

// findStoredBase returns nil unless a blob holds the whole packed body of the model name.
func (s *State) findStoredBase(name string) *ledgerpb.Base {
	return s.storedBases[bodyKey{name: name}.formatETag()]
}

// formatHeadName returns the name of the packed head of record.
func (s *State) formatHeadName(record *ledgerpb.Seed) string {
	return s.FormatModelName(blobVector{digest: record.GetServedModel()}, api.EncodingPacked)
}

// lacksBase reports whether the head of record is not the last of its group's bases in s, but should be.
func (s *State) lacksBase(record *ledgerpb.Seed) bool {
	if groupBytes, _ := BoundBaseBytes(s.State); groupBytes == 0 || record.Head == nil {
		return false
	}
	bases := s.groupBases[record.Id]
	return len(bases) == 0 || bases[len(bases)-1].Etag != bodyKey{name: s.formatHeadName(record)}.formatETag()
}

// SelectGroupWithoutBase returns, in turn, one of the groups whose head an edit or an upgrade has left without its base, or 0.
func (s *State) SelectGroupWithoutBase() uint64 {
	lacking := slices.DeleteFunc(slices.Clone(s.View.Catalog.Seeds), func(record *ledgerpb.Seed) bool { return !s.lacksBase(record) })
	if len(lacking) == 0 {
		return 0
	}
	return lacking[s.GetVersion()%uint64(len(lacking))].Id
}

// BaseUpdate is the argument of UpdateBases.
type BaseUpdate struct {
	// Record is the result of Batch.AddSeed for Group, which is a step after Previous.
	Batch    *Batch
	Record   *ledgerpb.Seed
	Group    *engine.Group
	Previous *State
	// TaskTimeMilliseconds is that of the next version.
	TaskTimeMilliseconds uint64
	// MayWrite allows a new blob.
	MayWrite bool
}

// UpdateBases sets the bases of a stepped record. If it cannot add the head, the record has the previous ones, and a later step adds it.
func (s *Store) UpdateBases(ctx context.Context, update BaseUpdate) {
	state, record := update.Previous, update.Record
	if record.Bases = state.groupBases[record.Id]; !state.lacksBase(record) {
		return
	}
	source := modelSource{state.formatHeadName(record), update.Group.Head.Model, api.EncodingPacked}
	groupBytes, maxBodyBytes := BoundBaseBytes(state.State)
	added := &ledgerpb.Base{Etag: bodyKey{name: source.name}.formatETag(), StartMilliseconds: update.TaskTimeMilliseconds}
	if stored := state.findStoredBase(source.name); stored != nil {
		added.Body, added.BodyBytes = stored.Body, stored.BodyBytes
	} else {
		if !update.MayWrite {
			return
		}
		body, err := encodeModel(ctx, state, source, "", nil)
		if err != nil {
			s.logger.Debug("cannot pack the head of a group", "group", record.Id, "error", err)
			return
		}
		s.bodies.addBody(bodyKey{name: source.name}, body)
		if canSaveBytes(len(body), 0) && int64(len(body)) <= maxBodyBytes {
			manifest, chunks := blob.Split(body)
			update.Batch.addChunks(chunks...)
			added.Body, added.BodyBytes = manifest, uint64(len(body))
		}
	}
	record.Bases = appendBase(record.Bases, added, uint64(groupBytes))
}

// appendBase returns a copy of bases that ends with added. To fit in limitBytes, it drops those with the fewest holders.
func appendBase(bases []*ledgerpb.Base, added *ledgerpb.Base, limitBytes uint64) []*ledgerpb.Base {
	now, byteCount := added.StartMilliseconds, added.BodyBytes
	var kept []*ledgerpb.Base
	for index, base := range bases {
		if index == len(bases)-1 {
			base = proto.CloneOf(base)
			base.EndMilliseconds = now
		}
		if base.Etag == added.Etag {
			// A rollback has made it the head again, and it keeps its earlier holders.
			added.StartMilliseconds -= base.EndMilliseconds - base.StartMilliseconds
		} else if len(base.Body) > 0 {
			kept, byteCount = append(kept, base), byteCount+base.BodyBytes
		}
	}
	// The clients that received a head are proportional to its duration, and ever fewer of them have yet to return.
	estimateHolders := func(base *ledgerpb.Base) float64 {
		return float64(base.EndMilliseconds-base.StartMilliseconds) / float64(typicalAbsenceMilliseconds+now-base.EndMilliseconds)
	}
	for len(kept) > 0 && (byteCount > limitBytes || len(kept) >= maxBaseCount) {
		dropped := slices.MinFunc(kept, func(left, right *ledgerpb.Base) int {
			return cmp.Compare(estimateHolders(left), estimateHolders(right))
		})
		kept, byteCount = slices.DeleteFunc(kept, func(base *ledgerpb.Base) bool { return base == dropped }), byteCount-dropped.BodyBytes
	}
	return append(kept, added)
}

// readStoredBody returns the whole packed body of the model name, or nil if no readable blob holds it.
// Only the cache of bodies keeps the result, so it displaces no vector.
func (s *Store) readStoredBody(ctx context.Context, state *State, name string) []byte {
	base := state.findStoredBase(name)
	if base == nil {
		return nil
	}
	// The caller has another source, or needs no body.
	body, _ := s.bodies.loadBody(ctx, &s.bodies.reads, bodyKey{name: name}, func(context.Context) ([]byte, error) {
		pooled, err := s.blobs.ReadUncached(base.Body, s.ledger.GetView().Control.Voters)
		defer bufferpool.Put(pooled)
		return bytes.Clone(pooled), err
	})
	return body
}
