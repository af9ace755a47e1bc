package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"regexp"

	"github.com/acfl/acfl/internal/base/atomicfile"
)

// standardStreamPath is the FILE argument that selects standard input or standard output.
const standardStreamPath = "-"

var schemePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9]+:|://`)

// isURL reports whether path has a scheme. The file system would treat "s3://bucket" and "s3:bucket" as relative paths.
func isURL(path string) bool { return schemePattern.MatchString(path) }

// writeFile replaces the file at path atomically. If path selects standard output, the command's result goes to standard error.
func (call operatorCall) writeFile(path string, write func(io.Writer) error) error {
	if path != standardStreamPath {
		return atomicfile.Write(path, write)
	}
	defer call.command.SetOut(call.command.ErrOrStderr())
	output := call.command.OutOrStdout()
	reader, writer := call.openPipe()
	copied := make(chan error, 1)
	go func() {
		_, err := io.Copy(output, reader)
		reader.CloseWithError(err)
		copied <- err
	}()
	err := write(writer)
	writer.Close()
	select {
	case copyErr := <-copied:
		return cmp.Or(call.ctx.Err(), err, copyErr)
	case <-call.ctx.Done():
		return call.ctx.Err()
	}
}

// openFile returns once the file has its first byte or has ended, so that a slow start of its producer does not time out a request.
func (call operatorCall) openFile(path string) (io.ReadCloser, error) {
	reader, writer := call.openPipe()
	go func() { writer.CloseWithError(call.copyFile(writer, path)) }()
	buffered := bufio.NewReader(reader)
	if _, err := buffered.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{buffered, reader}, nil
}

func (call operatorCall) copyFile(target io.Writer, path string) error {
	source := call.command.InOrStdin()
	if path != standardStreamPath {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		source = file
	}
	_, err := io.Copy(target, source)
	return err
}

// openPipe returns a pipe that fails once the call is interrupted. A blocked operation on a standard stream or a FIFO does not.
func (call operatorCall) openPipe() (*io.PipeReader, *io.PipeWriter) {
	reader, writer := io.Pipe()
	context.AfterFunc(call.ctx, func() { writer.CloseWithError(call.ctx.Err()) })
	return reader, writer
}

// byteCounter is an io.Writer that only counts.
type byteCounter int64

func (c *byteCounter) Write(content []byte) (int, error) {
	*c += byteCounter(len(content))
	return len(content), nil
}
