package blob

import (
	"bytes"
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/segment"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

var minorityScheduleCount = flag.Int("minority-schedules", 12, "the number of schedules of TestAnyMinorityCanBeLostAtAnyTime")

// A schedule applies random writes, outages, lost disks, repairs and changes of the voters to a cluster.
type schedule struct {
	testCluster
	random *rand.Rand
	view   View
	chunks []Chunk
	// stopped voters keep their disks. The voters in unrepaired have lost theirs, and count as part of every lost minority.
	stopped, unrepaired []uint64
	// mutex guards view.Generation against the stores.
	mutex sync.Mutex
}

func newSchedule(c testCluster, seed uint64, voterCount int) *schedule {
	s := &schedule{testCluster: c, random: rand.New(rand.NewPCG(seed, 0)), view: View{Voters: slices.Clone(c.Voters[:voterCount])}}
	s.connectGeneration(c.Voters...)
	return s
}

func (s *schedule) connectGeneration(ids ...uint64) {
	for _, id := range ids {
		store := s.Nodes[id].Store
		store.pruning.Lock()
		store.getGeneration = func() (uint64, bool) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return s.view.Generation, true
		}
		store.pruning.Unlock()
	}
}

// checkMinorityLosses reads the records of the voters' stores, and shares no logic with the inventory.
// It decodes each chunk after the loss of each largest minority.
func (s *schedule) checkMinorityLosses() error {
	voters := s.view.Voters
	for _, chunk := range s.chunks {
		records := make([][]byte, len(voters))
		for position, voter := range voters {
			if !slices.Contains(s.unrepaired, voter) {
				records[position] = s.readRecords(voter, chunk.Digest)
			}
		}
		for mask := range uint(1) << len(voters) {
			isLost := func(voter uint64) bool { return mask>>slices.Index(voters, voter)&1 == 1 }
			if bits.OnesCount(mask) != (len(voters)-1)/2 || slices.ContainsFunc(s.unrepaired, func(v uint64) bool { return !isLost(v) }) {
				continue
			}
			remaining := slices.Clone(records)
			for position, voter := range voters {
				if isLost(voter) {
					remaining[position] = nil
				}
			}
			if !canDecode(chunk, remaining) {
				return fmt.Errorf("chunk %s is lost with the nodes %b of the voters %v", chunk.Digest, mask, voters)
			}
		}
	}
	return nil
}

func canDecode(chunk Chunk, records [][]byte) bool {
	assembler := erasure.Assembler{IsExpected: func(_ erasure.ID, data []byte) bool { return bytes.Equal(data, chunk.Data) }}
	return slices.ContainsFunc(records, func(record []byte) bool {
		return bytes.Equal(record, chunk.Data) || assembler.AddFragments(record) == 0
	})
}

// readRecords returns a node's copy, or else its fragments.
func (s *schedule) readRecords(id uint64, d Digest) (fragments []byte) {
	records := s.Nodes[id].Store.records.Store
	if slices.Contains(s.stopped, id) {
		records = require.Value(segment.Open(segment.Options{FS: s.Nodes[id].Disk.FS, Directory: storetest.Directory}))
		defer records.Close()
	}
	for _, key := range records.ListKeys() {
		if Digest(key) == d {
			return require.Value(records.Get(key))
		} else if bytes.HasPrefix(key[:], d[:16]) {
			fragments = append(fragments, require.Value(records.Get(key))...)
		}
	}
	return fragments
}

func (s *schedule) listRunning() []uint64 {
	return slices.DeleteFunc(slices.Clone(s.view.Voters), func(id uint64) bool { return slices.Contains(s.stopped, id) })
}

func (s *schedule) selectNode(ids []uint64) uint64 { return ids[s.random.IntN(len(ids))] }

func (s *schedule) listDigests() (digests []Digest) {
	for _, chunk := range s.chunks {
		digests = append(digests, chunk.Digest)
	}
	return digests
}

// canFail reports whether id can join the nodes that are stopped or unrepaired, which must stay a minority.
func (s *schedule) canFail(id uint64) bool {
	failed := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.stopped, s.unrepaired, []uint64{id}))))
	return len(failed) <= (len(s.view.Voters)-1)/2
}

func (s *schedule) writeChunk(voters []uint64) {
	chunk := NewChunk(storetest.GenerateBytes(len(s.chunks), 300))
	s.view.SettledStamp++
	require.NoError(s.t, s.Nodes[s.selectNode(s.listRunning())].Store.Write(s.t.Context(),
		s.view.SettledStamp, []Chunk{chunk}, voters, PlacementFragments))
	s.chunks = append(s.chunks, chunk)
}

func (s *schedule) stopNodes() {
	for range 1 + s.random.IntN(4) {
		if id := s.selectNode(s.listRunning()); s.canFail(id) {
			s.CrashNodes(id)
			s.stopped = append(s.stopped, id)
		}
	}
}

func (s *schedule) startNodes() {
	count := s.random.IntN(len(s.stopped) + 1)
	s.StartNodes(s.stopped[:count]...)
	s.connectGeneration(s.stopped[:count]...)
	s.stopped = s.stopped[count:]
}

func (s *schedule) replaceDisk() {
	if id := s.selectNode(s.listRunning()); s.canFail(id) && !slices.Contains(s.unrepaired, id) {
		s.wipeNodes(id)
		s.connectGeneration(id)
		s.unrepaired = append(s.unrepaired, id)
	}
}

// maintainChunks lets random nodes repair and prune at the same time.
func (s *schedule) maintainChunks() {
	var runs sync.WaitGroup
	for _, id := range s.listRunning() {
		store, delay := s.Nodes[id].Store, time.Duration(s.random.IntN(20))*time.Millisecond
		if s.random.IntN(2) == 0 {
			runs.Go(func() { _ = store.EnsureChunks(s.t.Context(), s.view, s.listDigests(), GoalLargestCode) })
		}
		runs.Go(func() {
			time.Sleep(delay)
			store.Prune(s.t.Context(), s.view, s.listDigests())
		})
	}
	runs.Wait()
}

func (s *schedule) repairDisk() {
	if len(s.unrepaired) == 0 || slices.Contains(s.stopped, s.unrepaired[0]) {
		return
	}
	require.NoError(s.t, s.Nodes[s.unrepaired[0]].Store.EnsureChunks(s.t.Context(), s.view, s.listDigests(), GoalOwnShare))
	s.unrepaired = s.unrepaired[1:]
}

// changeVoters adds or removes one, after a majority has met GoalMargin.
func (s *schedule) changeVoters() {
	running := s.listRunning()
	id := s.selectNode(s.Voters)
	voters := slices.DeleteFunc(slices.Clone(s.view.Voters), func(voter uint64) bool { return voter == id })
	if len(voters) == len(s.view.Voters) {
		voters = append(voters, id)
	}
	if len(s.unrepaired) > 0 || slices.Contains(s.stopped, id) || len(voters) < 3 || len(s.stopped) > (len(voters)-1)/2 {
		return
	}
	s.random.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
	s.runOnNodes(running[:len(s.view.Voters)/2+1], func(store *Store) error {
		return store.EnsureChunks(s.t.Context(), s.view, s.listDigests(), GoalMargin)
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.view.Voters, s.view.Generation = voters, s.view.Generation+1
}

// removeLostVoters removes the stopped voters without a preparation, and repairs from one of the others.
func (s *schedule) removeLostVoters() {
	running := s.listRunning()
	if len(s.unrepaired) > 0 || len(running) < 3 {
		return
	}
	s.StartNodes(s.stopped...)
	s.connectGeneration(s.stopped...)
	s.mutex.Lock()
	s.view.Voters, s.view.Generation, s.stopped = running, s.view.Generation+1, nil
	s.mutex.Unlock()
	require.NoError(s.t, s.Nodes[s.selectNode(running)].Store.EnsureChunks(s.t.Context(), s.view, s.listDigests(), GoalMinority))
}

func TestAnyMinorityCanBeLostAfterRepairForFewerVoters(t *testing.T) {
	for seed := range uint64(*minorityScheduleCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithCluster(t, 10, func(t *testing.T, c testCluster) {
				s := newSchedule(c, seed, 10-int(seed%6))
				for range 4 {
					for _, step := range []func(){s.stopNodes, func() { s.writeChunk(s.view.Voters) }, s.startNodes, s.stopNodes} {
						step()
					}
					s.removeLostVoters()
					require.NoError(t, s.checkMinorityLosses())
					s.replaceDisk()
					s.repairDisk()
					s.maintainChunks()
					require.NoError(t, s.checkMinorityLosses())
				}
			})
		})
	}
}

func TestRepairForMinorityFailsWhileVoterIsAbsent(t *testing.T) {
	runWithCluster(t, 6, func(t *testing.T, c testCluster) {
		s := newSchedule(c, 0, 6)
		s.writeChunk(s.view.Voters)
		s.CrashNodes(6)
		require.ErrorIs(t, s.Nodes[1].Store.EnsureChunks(t.Context(), s.view, s.listDigests(), GoalMinority), errAbsentVoter)
	})
}

func TestAnyMinorityCanBeLostAtAnyTime(t *testing.T) {
	for seed := range uint64(*minorityScheduleCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithCluster(t, 10, func(t *testing.T, c testCluster) {
				s := newSchedule(c, seed, 3+int(seed%8))
				steps := []func(){
					func() { s.writeChunk(s.view.Voters) }, s.stopNodes, s.startNodes, s.replaceDisk, s.repairDisk, s.repairDisk,
					s.maintainChunks, s.changeVoters,
				}
				s.writeChunk(s.view.Voters)
				for stepNumber := range 40 {
					index := s.random.IntN(len(steps))
					steps[index]()
					if err := s.checkMinorityLosses(); err != nil {
						t.Fatalf("after step %d, of kind %d: %v", stepNumber, index, err)
					}
				}
			})
		})
	}
}

func TestMinorityCheckDetectsASkippedDispersal(t *testing.T) {
	runWithCluster(t, 8, func(t *testing.T, c testCluster) {
		s := newSchedule(c, 0, 8)
		s.writeChunk(s.view.Voters)
		require.NoError(t, s.checkMinorityLosses())
		s.writeChunk(s.view.Voters[:4])
		require.ErrorContains(t, s.checkMinorityLosses(), "is lost with the nodes")
	})
}
