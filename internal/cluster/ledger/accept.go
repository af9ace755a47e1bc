package ledger

import (
	"bytes"
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
)

const (
	// StampWindow fences payload collection: a payload stamped s is accepted only into epochs up to
	// s+StampWindow, so its storage nodes may delete it once that epoch is published, unless its update is held.
	StampWindow = 1
	// MaxEpochUpdates bounds the memory that unpublished updates take on every node.
	MaxEpochUpdates = 1 << 18
)

// Decision is what the ledger does with an upload.
type Decision int

// The decisions. Only Accepted changes the state.
const (
	// Accepted adds the update to the open epoch.
	Accepted Decision = iota
	// Duplicate means that the client's last update has the same sequence number and body.
	Duplicate
	// Conflict means that the client's last update has the same sequence number and another body.
	Conflict
	// Superseded means that the client's last update has a higher sequence number.
	Superseded
	// Blocked means that an operator blocked the client.
	Blocked
	// Fenced means that the attempt's stamp, generation, window or validation is outdated; a new attempt can succeed.
	Fenced
	// EpochFull means that MaxEpochUpdates are unsealed.
	EpochFull
	// WindowExhausted means that a private task accepts no further update of the client in the open window.
	WindowExhausted
)

// Verdict is the decision on one Accept, with the client's record after it.
type Verdict struct {
	Decision Decision
	Client   *ledgerpb.Client
}

// ClassifyUpload compares an upload with the client's last accepted one.
func ClassifyUpload(client *ledgerpb.Client, sequence uint64, bodyDigest []byte) Decision {
	switch {
	case sequence < client.Sequence:
		return Superseded
	case sequence == client.Sequence && bytes.Equal(bodyDigest, client.BodyDigest):
		return Duplicate
	case sequence == client.Sequence:
		return Conflict
	case client.Blocked:
		return Blocked
	default:
		return Accepted
	}
}

// GetMinValidatedVersion returns the earliest catalog version against which an upload must have been validated.
// It never falls, so an Accept that it fences also has no effect as a second copy in the log.
// It is the version of the sealed epoch while that has an exclusive operation.
func (v *View) GetMinValidatedVersion() uint64 {
	if v.Control.Sealed != nil && slices.ContainsFunc(v.Control.PendingOperations, (*ledgerpb.Operation).GetExclusive) {
		return v.Control.Sealed.Epoch
	}
	return v.Control.MinValidatedVersion
}

// ComputeBalance returns the balance weight that the client's next update would get now.
func (v *View) ComputeBalance(client *ledgerpb.Client) uint32 {
	if v.IsPrivate() {
		return grouping.ComputePrivateBalance(v.computeGap(client))
	}
	// A record read outside Apply can be newer than the view.
	updatesSinceLast := v.Counters.Accepted - min(client.Index, v.Counters.Accepted)
	return grouping.ComputeBalance(updatesSinceLast+1, v.Counters.CountActiveClients(), client.Index == 0)
}

func (l *Ledger) acceptBatch(store kv.Store, batch *ledgerpb.AcceptBatch) ([]Verdict, error) {
	added := &ledgerpb.UpdateBatch{Epoch: l.view.GetOpenEpoch(), TaskTimeMilliseconds: l.view.GetSealedTaskTime()}
	verdicts := make([]Verdict, len(batch.Accepts))
	for index, accept := range batch.Accepts {
		client, err := l.findClient(store, accept)
		if err != nil {
			return nil, err
		}
		decision := l.decideAccept(client, accept)
		if decision == Accepted {
			if err := l.recordPreviousClient(store, accept); err != nil {
				return nil, err
			}
			client, added.Updates = l.addUpdate(store, client, accept), append(added.Updates, accept.Update)
		}
		verdicts[index] = Verdict{Decision: decision, Client: client}
	}
	if len(added.Updates) > 0 {
		key := l.buildBatchKey()
		l.addBatch(key, added)
		writeRecord(store, key, added)
		writeRecord(store, countersKey, l.view.Counters.Encode())
	}
	return verdicts, nil
}

func (l *Ledger) decideAccept(client *ledgerpb.Client, accept *ledgerpb.Accept) Decision {
	update := accept.Update
	if decision := ClassifyUpload(client, accept.Sequence, update.BodyDigest); decision != Accepted {
		return decision
	}
	if l.checkGeneration(accept.Generation) != nil ||
		l.view.GetOpenEpoch() > update.Stamp+StampWindow ||
		l.view.GetOpenWindow() != accept.Window ||
		client.UnblockCount != accept.UnblockCount ||
		accept.ValidatedVersion < l.view.GetMinValidatedVersion() ||
		l.view.ResolveGroup(update.Group) == nil {
		return Fenced
	}
	if l.view.IsWindowExhausted(client) {
		return WindowExhausted
	}
	if l.view.CountUnsealedUpdates() >= MaxEpochUpdates {
		return EpochFull
	}
	return Accepted
}

func (l *Ledger) addUpdate(store kv.Store, previous *ledgerpb.Client, accept *ledgerpb.Accept) *ledgerpb.Client {
	update := accept.Update
	update.Group = l.view.ResolveGroup(update.Group).Id
	update.Balance, update.WasErased = l.view.ComputeBalance(previous), previous.ErasedEpoch != 0
	// The groups of a restored catalog have counted no client whose updates were all removed.
	isFirst := previous.Index == 0 || l.view.isClientUncounted(previous)
	// A private task's sizes would count only its cohort, so they stay estimates.
	if l.view.HasFormat6() && !l.view.IsPrivate() {
		update.GapSeconds = new(grouping.ComputeGap(previous.TaskTimeMilliseconds, l.view.GetSealedTaskTime(), isFirst))
		if update.PreviousGroup = 0; previous.Group != update.Group {
			update.PreviousGroup = previous.Group
		}
	}
	l.view.Counters.Accepted++
	l.view.Counters.Activity.RemoveClient(previous.Index)
	if previous.Index == 0 {
		l.view.Counters.Clients++
	}
	firstIndexes := previous.FirstIndexes
	if isFirst {
		if update.FormerGroup = previous.FormerGroup; l.view.HasFormat6() {
			firstIndexes = listFirstIndexes(previous)
			firstIndexes = append(slices.Clip(firstIndexes[max(0, len(firstIndexes)+1-maxFirstIndexCount):]), l.view.Counters.Accepted)
		}
	}
	client := &ledgerpb.Client{
		Sequence:     accept.Sequence,
		BodyDigest:   update.BodyDigest,
		Group:        update.Group,
		Epoch:        l.view.GetOpenEpoch(),
		Index:        l.view.Counters.Accepted,
		FirstIndexes: firstIndexes,
		Balance:      update.Balance,
		Window:       accept.Window,

		DeclaredDigest: accept.DeclaredDigest,

		ErasedEpoch:  previous.ErasedEpoch,
		FormerGroup:  previous.FormerGroup,
		UnblockCount: previous.UnblockCount,

		TaskTimeMilliseconds:        l.view.GetSealedTaskTime(),
		BlockChangeUnixMilliseconds: previous.BlockChangeUnixMilliseconds,
	}
	writeClient(store, l.view.getNamespace(), update.Client, client)
	l.clientWrites.recordWrite(update.Client, client.Index)
	return client
}
