//go:build !unix

package store

import "io/fs"

func getAllocatedBytes(info fs.FileInfo) int64 { return info.Size() }
