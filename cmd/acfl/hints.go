package main

import (
	"crypto/x509"
	"errors"
	"fmt"
	"syscall"

	"github.com/acfl/acfl/api"
)

// hintsByCode names the command or flag that resolves a refusal, which the API's own detail cannot know.
var hintsByCode = map[api.Code]string{
	api.CodeTaskNotFound:    `run "acfl task create MODEL_FILE" or "acfl restore FILE", or pass --task with a name from "acfl task list"`,
	api.CodeUnauthenticated: "pass this cluster's --operator-dir, or an operator token in --token-file",
	api.CodeInvalidSettings: `"acfl settings get" lists the valid keys and their current values`,
}

// addHint appends a line with the remedy to an operator command's error, if one is known. err may be nil.
func addHint(err error) error {
	var hint string
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		hint = hintsByCode[problem.Code]
	} else if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		hint = "pass this cluster's --operator-dir, or its shared/ca.pem in --ca-file"
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		hint = "start the cluster, or select a running one with --operator-dir or --endpoints"
	}
	if hint == "" {
		return err
	}
	return fmt.Errorf("%w\nhint: %s", err, hint)
}
