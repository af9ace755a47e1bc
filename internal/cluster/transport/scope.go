package transport

import (
	"context"
	"fmt"
	"strings"
	"sync"
)

// scope is a namespace of call methods with its own lifetime. The nil scope is that of the Transport itself.
type scope struct {
	prefix string
	ctx    context.Context
	cancel context.CancelFunc
	// mutex orders the start of a handler against close.
	mutex    sync.RWMutex
	handlers sync.WaitGroup
}

// NewScope returns a Transport that shares the connections of t. Its calls reach only the handlers of the
// scopes with the same number. One-way messages have no scope.
func (t *Transport) NewScope(number uint64) *Transport {
	s := &scope{prefix: fmt.Sprintf("%d/", number)}
	s.ctx, s.cancel = context.WithCancel(t.ctx)
	return &Transport{endpoint: t.endpoint, scope: s}
}

func (s *scope) qualifyMethod(m Method) Method {
	if s != nil {
		m.Name = s.prefix + m.Name
	}
	return m
}

// bindHandler returns a handler that close cancels and waits for.
func (s *scope) bindHandler(handler Handler) Handler {
	if s == nil {
		return handler
	}
	return func(ctx context.Context, from uint64, request []byte) ([]byte, error) {
		if !s.beginHandler() {
			return nil, fmt.Errorf("scope %q is closed", s.prefix)
		}
		defer s.handlers.Done()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(s.ctx, cancel)()
		return handler(ctx, from, request)
	}
}

func (s *scope) beginHandler() (isOpen bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if isOpen = s.ctx.Err() == nil; isOpen {
		s.handlers.Add(1)
	}
	return isOpen
}

// close removes the scope's handlers from callHandlers, cancels them and waits for them to return.
func (s *scope) close(callHandlers *sync.Map) {
	for name := range callHandlers.Range {
		if strings.HasPrefix(name.(string), s.prefix) {
			callHandlers.Delete(name)
		}
	}
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.handlers.Wait()
}
