package grouping

import (
	"cmp"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Renumber returns a copy of the seed of a backup for a task in which each key of newIDs has its value as its ID,
// and whose time is elapsedSeconds ahead. That time does not count as an absence of the seed's clients.
func (s *Seed) Renumber(newIDs map[uint64]uint64, elapsedSeconds float64) *Seed {
	next := s.Clone()
	state, ids := next.state, []*uint64{&next.ID}
	for _, boundary := range state.Boundaries {
		ids = append(ids, &boundary.Neighbor)
	}
	for _, result := range state.SplitResults {
		ids = append(ids, &result.Group)
	}
	if fold := state.Fold; fold != nil {
		ids = append(ids, &fold.SeparatedChild)
	}
	if comparison := state.NeighborComparison; comparison != nil {
		ids = append(ids, &comparison.Neighbor)
	}
	if window := state.Aggregator.GetClosedWindow(); window != nil {
		ids = append(ids, &window.Parent)
	}
	for _, id := range ids {
		*id = cmp.Or(newIDs[*id], *id)
	}
	ShiftTimes(state, elapsedSeconds)
	return next
}

// IsTimeField is the rule by which the stored state of the learning method names its task times.
func IsTimeField(field protoreflect.FieldDescriptor) bool {
	name := string(field.Name())
	return field.Kind() == protoreflect.DoubleKind && !field.IsList() && (strings.HasSuffix(name, "_at") || strings.HasSuffix(name, "_since"))
}

// ShiftTimes adds elapsedSeconds to every task time in state, at any depth. So no interval between two of them changes.
func ShiftTimes(state proto.Message, elapsedSeconds float64) {
	message := state.ProtoReflect()
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.HasPresence() && !message.Has(field):
		case IsTimeField(field):
			message.Set(field, protoreflect.ValueOfFloat64(message.Get(field).Float()+elapsedSeconds))
		case field.Message() == nil:
		case field.IsList():
			list := message.Get(field).List()
			for index := range list.Len() {
				ShiftTimes(list.Get(index).Message().Interface(), elapsedSeconds)
			}
		default:
			ShiftTimes(message.Get(field).Message().Interface(), elapsedSeconds)
		}
	}
}
