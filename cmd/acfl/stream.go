package main

import (
	"io"
	"os"

	"github.com/acfl/acfl/internal/base/atomicfile"
)

// standardStreamPath is the FILE argument that selects standard input or standard output.
const standardStreamPath = "-"

// writeFile replaces the file at path atomically. If path selects standard output, the command's result goes to standard error.
func (call operatorCall) writeFile(path string, write func(io.Writer) error) error {
	if path != standardStreamPath {
		return atomicfile.Write(path, write)
	}
	defer call.command.SetOut(call.command.ErrOrStderr())
	return write(call.command.OutOrStdout())
}

func (call operatorCall) openFile(path string) (io.ReadCloser, error) {
	if path == standardStreamPath {
		return io.NopCloser(call.command.InOrStdin()), nil
	}
	return os.Open(path)
}

// byteCounter is an io.Writer that only counts.
type byteCounter int64

func (c *byteCounter) Write(content []byte) (int, error) {
	*c += byteCounter(len(content))
	return len(content), nil
}
