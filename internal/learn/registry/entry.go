package registry

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/acfl/acfl/api"
)

// Vector refers to immutable values, which a node reads from a blob only on demand.
// Assigning a Vector to another name, entry or group shares its storage.
type Vector interface {
	// ReadValues returns a copy that the caller may modify.
	ReadValues(ctx context.Context) ([]float32, error)
}

// Values is a Vector in memory.
type Values []float32

// ReadValues returns a copy of v.
func (v Values) ReadValues(context.Context) ([]float32, error) { return slices.Clone(v), nil }

// VisitValues makes Values the delta of an update.
func (v Values) VisitValues(visit func(offset int, values []float32)) { visit(0, v) }

// ID identifies an entry within its task. No two models ever have the same ID. The zero ID is the initial model.
type ID struct {
	// Group published the entry at the catalog's Version.
	Group, Version uint64
	// Index orders the entries of one version. It is 0 for that of a group's step, which precedes all edits.
	Index uint32
}

// NewCandidateID returns the ID by which a device names a model that it has trained from the candidate of group at version.
// No entry has it, and it follows those of that version. So a rollback withdraws it even if it restores the group's head.
func NewCandidateID(group, version uint64) ID { return ID{group, version, math.MaxUint32} }

// NewInheritedID returns the ID by which a client that does not decide knows the head that group has had from another since version.
// No entry has it, and it precedes the group's own later ones.
func NewInheritedID(group, version uint64) ID { return ID{group, version, math.MaxUint32 - 1} }

// IsInitial reports whether id is the task's initial model.
func (id ID) IsInitial() bool { return id == ID{} }

// Compare orders IDs by the time of their publication.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Version, other.Version), cmp.Compare(id.Index, other.Index), cmp.Compare(id.Group, other.Group))
}

// Precedes reports whether id is an earlier entry of the group of other.
func (id ID) Precedes(other ID) bool { return id.Group == other.Group && id.Compare(other) < 0 }

// String returns the form that clients see.
func (id ID) String() string {
	if id.IsInitial() {
		return api.InitialEntry
	}
	return fmt.Sprintf("%d.%d.%d", id.Group, id.Version, id.Index)
}

// ParseID is the inverse of ID.String. It returns the zero ID for any other text.
func ParseID(text string) ID {
	if fields := strings.Split(text, "."); len(fields) == 3 {
		group, groupErr := strconv.ParseUint(fields[0], 10, 64)
		version, versionErr := strconv.ParseUint(fields[1], 10, 64)
		index, indexErr := strconv.ParseUint(fields[2], 10, 32)
		if cmp.Or(groupErr, versionErr, indexErr) == nil {
			return ID{group, version, uint32(index)}
		}
	}
	return ID{}
}

// Entry is a model that clients may deploy. It is immutable, so all copies with one ID are equal.
type Entry struct {
	ID    ID
	Model Vector
	// Coverage locates the clients that the model was trained for.
	Coverage Coverage
	// Mass is the update mass that ID.Group had released.
	Mass float64
	// IsChecked is set if the clients of ID.Group reported losses, so that the model had to pass a trial or an operator.
	IsChecked bool
}

// Withdrawal holds the entries of one group that a rollback has withdrawn: those after After, up to and including Last.
type Withdrawal struct {
	// After is the restored entry if Last.Group published it, and otherwise the zero ID.
	After, Last ID
}

// Contains reports whether the rollback has withdrawn the entry id.
func (w Withdrawal) Contains(id ID) bool {
	return id.Group == w.Last.Group && w.After.Compare(id) < 0 && id.Compare(w.Last) <= 0
}
