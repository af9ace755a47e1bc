// Package epochpb holds the peer messages of the epoch protocol.
package epochpb

//go:generate protoc --proto_path=../../.. --go_out=../../.. --go_opt=paths=source_relative internal/epoch/epochpb/epoch.proto
