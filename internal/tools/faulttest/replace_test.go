package faulttest

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/tools/verify"
)

func TestScheduleWithReplacements(t *testing.T) { runReplacingSchedules(t, 0) }

func TestPrivateScheduleWithReplacements(t *testing.T) { runReplacingSchedules(t, 10) }

// runReplacingSchedules restores backups over the task during the load and the faults. Odd seeds also hold updates.
//
// The checks of the history then show that each attempt has left the old task or the new one: a group has exactly the updates of the
// backup and those since the restore, once each. The event counts the others, and no version, entry, window or sequence number goes back.
func runReplacingSchedules(t *testing.T, privacyWindowSeconds uint64) {
	runWithEachSeed(t, func(t *testing.T, seed uint64, nodeCount int) {
		options := verify.Options{
			Seed: seed, Rate: 11, Duration: *loadDuration / 2,
			OperationInterval: *operationInterval, PrivacyWindowSeconds: privacyWindowSeconds,
		}
		c := startCluster(t, nodeCount, options, func(c *cluster) { c.stepBytes = int(seed%2) * 16 << 20 })
		c.refuseUploads()
		var hasFaults atomic.Bool
		hasFaults.Store(true)
		var operator sync.WaitGroup
		operator.Go(func() { c.replaceRepeatedly(t, rand.New(rand.NewPCG(seed, 1)), &hasFaults) })
		c.injector.InjectFaults(c.listFaults())
		hasFaults.Store(false)
		operator.Wait()
		c.checkSchedule(t, append(longRunChecks, verify.CheckNoisyMarks)...)
	})
}

// replaceRepeatedly takes backups and restores any of them, until the faults have ended and one restore has succeeded.
// A backup is sent slowly, so that faults and epochs overlap its restore.
func (c *cluster) replaceRepeatedly(t *testing.T, random *rand.Rand, hasFaults *atomic.Bool) {
	const maxAttemptCount = 100
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	var backups [][]byte
	for attemptCount, isReplaced := 0, false; hasFaults.Load() || !isReplaced; attemptCount++ {
		if !isReplaced && attemptCount == maxAttemptCount {
			t.Errorf("none of %d restores has succeeded", attemptCount)
			return
		}
		time.Sleep(drawDuration(12 * time.Second))
		var backup bytes.Buffer
		if c.admin.Backup(t.Context(), &backup) == nil {
			backups = append(backups, backup.Bytes())
		}
		if time.Sleep(drawDuration(8 * time.Second)); len(backups) == 0 {
			continue
		}
		selected := backups[max(0, len(backups)-1-random.IntN(3))]
		event, err := c.admin.Replace(t.Context(), &slowReader{
			bytes.NewReader(selected), drawDuration(4*time.Second) / time.Duration(len(selected)),
		})
		t.Logf("restore: %s %v", event.Evidence, err)
		isReplaced = isReplaced || err == nil
	}
}

type slowReader struct {
	reader       *bytes.Reader
	delayPerByte time.Duration
}

func (r *slowReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	time.Sleep(time.Duration(byteCount) * r.delayPerByte)
	return byteCount, err
}
