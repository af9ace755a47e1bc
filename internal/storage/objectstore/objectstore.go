// Package objectstore stores named byte strings in a directory or in an S3-compatible bucket.
package objectstore

import (
	"context"
	"fmt"
	"strings"
)

// Store is strongly consistent, and safe for concurrent use. A key is a relative path with "/" as its separator.
type Store interface {
	// Put is atomic and durable. An interrupted one can leave a temporary object whose key contains the last element of key.
	Put(ctx context.Context, key string, data []byte) error
	// Get returns an error that wraps fs.ErrNotExist for a missing object.
	Get(ctx context.Context, key string) ([]byte, error)
	// List returns the keys below the directory prefix, at any depth.
	List(ctx context.Context, prefix string) ([]string, error)
	// Delete succeeds for a missing object.
	Delete(ctx context.Context, key string) error
}

// Open returns the store at location, which is a directory or s3://BUCKET/PREFIX. getVariable reads the environment.
func Open(location string, getVariable func(name string) string) (Store, error) {
	scheme, bucketPath, isURL := strings.Cut(location, "://")
	switch {
	case !isURL && location != "":
		return directoryStore{location}, nil
	case scheme == "s3":
		return openS3(bucketPath, getVariable)
	default:
		return nil, fmt.Errorf("the location is %q, expected a directory or s3://BUCKET/PREFIX", location)
	}
}
