// Package capacitypb holds the peer messages of package capacity.
package capacitypb

//go:generate protoc --proto_path=../../../.. --go_out=../../../.. --go_opt=paths=source_relative internal/epoch/capacity/capacitypb/capacity.proto
