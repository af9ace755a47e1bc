package consensus

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// PrepareToReconfigure covers the data of the past. An announcement tells the state machine that later data must be prepared
// when it is written. It is a part of the membership, and a change is proposed only on the membership in which its preparation
// began. So the announcement lasts from that beginning until the change, and any leader can end it at any time.

// announcementTimeout outlasts the delay between the attempts of one request.
const announcementTimeout = 2 * maxRetryDelay

// ErrNeedsAnnouncement, if PrepareToReconfigure returns it, makes the leader announce the change and call that again.
var ErrNeedsAnnouncement = errors.New("the change of the voters is not announced")

func copyWithAnnouncement(current *wire.Membership, isAnnounced bool) *wire.Membership {
	next := proto.CloneOf(current)
	next.IsChangeAnnounced = isAnnounced
	return next
}

// preparationTracker is safe for concurrent use.
type preparationTracker struct {
	mutex        sync.Mutex
	runningCount int
	// lastEndTime is that of the latest preparation that did not refuse its change.
	lastEndTime time.Time
}

func (t *preparationTracker) runPreparation(ctx context.Context, prepare func(context.Context) error) error {
	t.mutex.Lock()
	t.runningCount++
	t.mutex.Unlock()
	err := prepare(ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.runningCount--; !errors.Is(err, ErrCannotPrepare) {
		t.lastEndTime = time.Now()
	}
	return err
}

func (t *preparationTracker) isIdle() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.runningCount == 0 && time.Since(t.lastEndTime) > announcementTimeout
}

// expireAnnouncement proposes to end the announcement of a change that this leader does not prepare. It runs on the loop.
func (c *reconfigurer) expireAnnouncement() {
	if c.membership.IsChangeAnnounced && !c.membership.IsJoint() && c.isLeader() && c.preparations.isIdle() {
		if change, err := buildConfChange(c.membership, copyWithAnnouncement(c.membership, false)); err == nil {
			_ = c.raft.ProposeConfChange(change)
		}
	}
}
