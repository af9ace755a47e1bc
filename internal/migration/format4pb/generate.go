// Package format4pb holds the stored records of ledger formats 1 to 4, as release 0.3.1 defined them. They never change.
package format4pb

//go:generate protoc --proto_path=../../.. --go_out=../../.. --go_opt=paths=source_relative internal/migration/format4pb/ledger.proto internal/migration/format4pb/seed.proto
