package blob

import (
	"context"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
)

// broadcastTimeout bounds the wait for a voter that is reachable, but does not answer a call that needs no I/O.
const broadcastTimeout = 5 * time.Second

// callVoters calls method on all voters at once, and returns the replies of those that succeeded.
func (s *Store) callVoters(ctx context.Context, voters []uint64, method transport.Method, request []byte) map[uint64][]byte {
	ctx, cancel := context.WithTimeout(ctx, broadcastTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	replies := map[uint64][]byte{}
	for _, voter := range voters {
		calls.Go(func() {
			if reply, err := s.transport.Call(ctx, voter, method, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[voter] = reply
			}
		})
	}
	calls.Wait()
	return replies
}

// splitDigests ignores a partial digest at the end of message.
func splitDigests(message []byte) (digests []Digest) {
	for ; len(message) >= len(Digest{}); message = message[len(Digest{}):] {
		digests = append(digests, Digest(message))
	}
	return digests
}
