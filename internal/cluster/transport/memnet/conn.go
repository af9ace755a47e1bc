package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	pipeBufferBytes = 4 << 20
	// limitedReadsPerSecond is the number of parts in which a link with a bandwidth limit delivers the bytes of one second.
	limitedReadsPerSecond = 20
)

type chunk struct {
	data    []byte
	arrival time.Time
}

// A pipe is one direction of a connection. The network's mutex guards it.
type pipe struct {
	network *Network
	link    link
	changed *sync.Cond

	chunks                      []chunk
	bufferedBytes               int
	readDeadline, writeDeadline time.Time
	readerClosed, writerClosed  bool
	isReset                     bool
	// nextReadTime enforces the bandwidth limit.
	nextReadTime time.Time
}

func (n *Network) newPipe(l link) *pipe {
	p := &pipe{network: n, link: l, changed: sync.NewCond(&n.mutex)}
	n.pipes[p] = struct{}{}
	return p
}

func (p *pipe) reset() {
	p.isReset, p.chunks = true, nil
	delete(p.network.pipes, p)
	p.changed.Broadcast()
}

// waitUntil waits for a state change, or until wakeTime if it is not zero.
func (p *pipe) waitUntil(wakeTime time.Time) {
	if !wakeTime.IsZero() {
		timer := time.AfterFunc(time.Until(wakeTime), func() {
			p.network.mutex.Lock()
			defer p.network.mutex.Unlock()
			p.changed.Broadcast()
		})
		defer timer.Stop()
	}
	p.changed.Wait()
}

// checkUsable returns the error of an operation on one end of the pipe.
func (p *pipe) checkUsable(isEndClosed bool, deadline time.Time) error {
	switch {
	case isEndClosed:
		return net.ErrClosed
	case p.isReset:
		return syscall.ECONNRESET
	case !deadline.IsZero() && !time.Now().Before(deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (p *pipe) consumeChunk(buffer []byte) int {
	count := min(len(buffer), len(p.chunks[0].data))
	if limit := p.network.bytesPerSecond[p.link]; limit > 0 {
		count = min(count, max(limit/limitedReadsPerSecond, 1))
		p.nextReadTime = time.Now().Add(time.Duration(count) * time.Second / time.Duration(limit))
	}
	copy(buffer, p.chunks[0].data[:count])
	if p.chunks[0].data = p.chunks[0].data[count:]; len(p.chunks[0].data) == 0 {
		p.chunks[0] = chunk{}
		p.chunks = p.chunks[1:]
	}
	p.bufferedBytes -= count
	p.changed.Broadcast()
	return count
}

type conn struct {
	network            *Network
	incoming, outgoing *pipe
}

func (c *conn) Read(buffer []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	p := c.incoming
	for {
		if err := p.checkUsable(p.readerClosed, p.readDeadline); err != nil {
			return 0, err
		}
		wakeTime := p.readDeadline
		switch {
		case c.network.isBlocked(p.link):
		case len(p.chunks) == 0:
			if p.writerClosed {
				return 0, io.EOF
			}
		case p.chunks[0].arrival.Before(p.nextReadTime):
			p.chunks[0].arrival = p.nextReadTime
			continue
		case !time.Now().Before(p.chunks[0].arrival):
			return p.consumeChunk(buffer), nil
		case wakeTime.IsZero() || p.chunks[0].arrival.Before(wakeTime):
			wakeTime = p.chunks[0].arrival
		}
		p.waitUntil(wakeTime)
	}
}

func (c *conn) Write(data []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	p := c.outgoing
	for written := 0; ; {
		if err := p.checkUsable(p.writerClosed, p.writeDeadline); err != nil || written == len(data) {
			return written, err
		}
		if p.readerClosed && !c.network.isBlocked(c.incoming.link) {
			return written, syscall.EPIPE
		}
		count := min(len(data)-written, pipeBufferBytes-p.bufferedBytes)
		if count == 0 {
			p.waitUntil(p.writeDeadline)
			continue
		}
		p.chunks = append(p.chunks, chunk{bytes.Clone(data[written : written+count]), time.Now().Add(c.network.drawDelay(p.link))})
		p.bufferedBytes += count
		written += count
		p.changed.Broadcast()
	}
}

func (c *conn) Close() error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.incoming.readerClosed, c.outgoing.writerClosed = true, true
	for _, p := range []*pipe{c.incoming, c.outgoing} {
		if p.readerClosed && p.writerClosed {
			delete(c.network.pipes, p)
		}
		p.changed.Broadcast()
	}
	return nil
}

func (c *conn) setPipeDeadline(p *pipe, field *time.Time, deadline time.Time) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	*field = deadline
	p.changed.Broadcast()
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	return c.setPipeDeadline(c.incoming, &c.incoming.readDeadline, deadline)
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	return c.setPipeDeadline(c.outgoing, &c.outgoing.writeDeadline, deadline)
}

func (c *conn) SetDeadline(deadline time.Time) error {
	if err := c.SetReadDeadline(deadline); err != nil {
		return err
	}
	return c.SetWriteDeadline(deadline)
}

func (c *conn) LocalAddr() net.Addr  { return address(c.outgoing.link.from) }
func (c *conn) RemoteAddr() net.Addr { return address(c.outgoing.link.to) }
