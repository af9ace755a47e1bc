package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/serve/provision"
)

type tokenResult struct {
	Token string `json:"token"`
	// Entry is the line of auth.operator_tokens_file for an operator token.
	Entry string `json:"entry,omitempty"`
}

func newTokenCommand() *cobra.Command {
	ticketKey := defineCommand(&cobra.Command{Use: "ticket-key", Short: "Print a new line for tickets.keys_file"},
		func(context.Context, []string) (map[string]string, error) {
			return map[string]string{"key": auth.GenerateTicketKey()}, nil
		}, func(output io.Writer, result map[string]string) { fmt.Fprintln(output, result["key"]) })
	return newParentCommand("token", "Issue tokens and keys, without contacting the cluster",
		newClientTokenCommand(), newOperatorTokenCommand(), newSigningKeyCommand(), ticketKey)
}

func newClientTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "client CLIENT_ID",
		Short: "Print a client's JWT",
		Long:  "Print a client's JWT. In production your own backend issues these, with the same key.",
	}
	flags := command.Flags()
	operatorDirectory := flags.String("operator-dir", "",
		"operator `directory` that holds the signing key (default: $"+operatorDirectoryVariable+")")
	keyFile := flags.String("signing-key-file", "", "PEM `file` with the private key (PKCS #8: Ed25519, P-256 or RSA)")
	keyID := flags.String("key-id", "", "the `kid`, which selects the nodes' public key (default: derived from the key)")
	audience := flags.String("audience", "", "the aud `claim`, if the nodes set auth.audience")
	issuer := flags.String("issuer", "", "the iss `claim`, if the nodes set auth.issuer")
	isCohortMember := flags.Bool("cohort", false,
		"set the claim acfl_grouping, for a client that consents to shape the groups of private tasks")
	lifetime := flags.Duration("lifetime", 24*time.Hour, "time until the token expires")
	return defineCommand(command, func(_ context.Context, arguments []string) (result tokenResult, err error) {
		if *lifetime <= 0 {
			return result, fmt.Errorf("--lifetime must be positive, got %s", *lifetime)
		}
		if err := auth.ValidateClientID(arguments[0]); err != nil {
			return result, err
		}
		signer, err := loadSigner(*keyFile, cmp.Or(*operatorDirectory, os.Getenv(operatorDirectoryVariable)))
		if err != nil {
			return result, err
		}
		signer.KeyID, signer.Audience, signer.Issuer = cmp.Or(*keyID, signer.KeyID), *audience, *issuer
		issueToken := signer.IssueToken
		if *isCohortMember {
			issueToken = signer.IssueCohortToken
		}
		result.Token, err = issueToken(arguments[0], *lifetime)
		return result, err
	}, func(output io.Writer, result tokenResult) { fmt.Fprintln(output, result.Token) })
}

func loadSigner(keyFile, operatorDirectory string) (*auth.Signer, error) {
	if keyFile == "" && operatorDirectory != "" {
		inventory, err := provision.LoadInventory(operatorDirectory)
		if err != nil {
			return nil, err
		}
		keyFile = inventory.GetCredentialFiles(operatorDirectory).SigningKeyFile
	}
	if keyFile == "" {
		return nil, errors.New("no signing key: pass --signing-key-file, or the --operator-dir of a cluster with authentication")
	}
	return auth.LoadSigner(keyFile)
}

func newOperatorTokenCommand() *cobra.Command {
	return defineCommand(&cobra.Command{
		Use:       "operator ROLE",
		Short:     "Print a new admin, viewer or backup token, and its entry for auth.operator_tokens_file",
		ValidArgs: []string{string(auth.RoleAdmin), string(auth.RoleViewer), string(auth.RoleBackup)},
	}, func(_ context.Context, arguments []string) (result tokenResult, err error) {
		role := auth.Role(arguments[0])
		if !role.IsOperator() {
			return result, fmt.Errorf("ROLE must be admin, viewer or backup, got %q", role)
		}
		result.Token, result.Entry = auth.GenerateOperatorToken(role)
		return result, nil
	}, func(output io.Writer, result tokenResult) {
		fmt.Fprintf(output, "Token\t%s\nEntry\t%s\n", result.Token, result.Entry)
		fmt.Fprintln(output, "Append the entry to every node's auth.operator_tokens_file, and send the nodes SIGHUP.")
	})
}

func newSigningKeyCommand() *cobra.Command {
	return defineCommand(&cobra.Command{Use: "signing-key DIRECTORY", Short: "Write a new key pair for client tokens"},
		func(_ context.Context, arguments []string) (provision.SigningKeyFiles, error) {
			return provision.CreateSigningKey(arguments[0])
		}, func(output io.Writer, files provision.SigningKeyFiles) {
			fmt.Fprintf(output, "kid\t%s\n", files.KeyID)
			fmt.Fprintf(output, "Private key\t%s\t(for the backend that issues tokens)\n", files.PrivateKeyFile)
			fmt.Fprintf(output, "Public key\t%s\t(for every node's auth.client_keys_directory)\n", files.PublicKeyFile)
		})
}
