// Package objectstore stores named byte strings in a directory or in an S3-compatible bucket.
package objectstore

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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
	// ListRoot returns the keys without a separator, and the name of each top-level directory with one at its end.
	ListRoot(ctx context.Context) ([]string, error)
	// Delete succeeds for a missing object.
	Delete(ctx context.Context, key string) error
}

// Open returns the store at location, which is a directory or s3://BUCKET/PREFIX. getVariable reads the environment.
func Open(location string, getVariable func(name string) string) (Store, error) {
	if bucketPath, isBucket := strings.CutPrefix(location, "s3://"); isBucket {
		return openS3(bucketPath, getVariable)
	}
	if !isClearlyDirectory(location) {
		return nil, fmt.Errorf(`the location is %q, expected s3://BUCKET/PREFIX or a directory; `+
			`start the path of a directory with "/" or "./"`, location)
	}
	return directoryStore{location}, nil
}

var (
	// remotePattern matches what other tools take for a bucket, a host or a home directory, and an unexpanded variable.
	// An earlier release may have created a directory of such a name.
	remotePattern    = regexp.MustCompile(`(?i)^(s3$|[~$])|:`)
	plainNamePattern = regexp.MustCompile(`^[\pL\pN_][\pL\pN_ -]*$`)
)

// isClearlyDirectory judges a relative path by its first element, which must be a plain name or an existing directory.
// So it refuses every mistyped bucket, such as s3:/BUCKET, s3//BUCKET or HOST.DOMAIN/BUCKET.
func isClearlyDirectory(location string) bool {
	if strings.Contains(location, "://") {
		return false
	}
	if filepath.IsAbs(location) {
		return true
	}
	first, _, _ := strings.Cut(filepath.ToSlash(location), "/")
	info, err := os.Stat(first)
	return !remotePattern.MatchString(first) && (plainNamePattern.MatchString(first) || err == nil && info.IsDir())
}
