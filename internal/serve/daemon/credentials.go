package daemon

import (
	"errors"

	"github.com/acfl/acfl/internal/serve/auth"
)

func (d *daemon) loadCredentials() (err error) {
	if d.Config.TLS.IsEnabled() {
		if d.certificates, err = auth.LoadCertificates(d.Config.TLS, d.Config.NodeID); err != nil {
			return err
		}
	}
	if d.Config.Auth.IsEnabled() {
		if d.verifier, err = auth.NewVerifier(d.Config.Auth, d.Logger); err != nil {
			return err
		}
	}
	d.ticketKeys, err = auth.LoadTicketKeys(d.Config.Tickets.KeysFile)
	return err
}

func (d *daemon) reloadCredentials() {
	var err error
	if d.certificates != nil {
		err = d.certificates.Reload()
	}
	if d.verifier != nil {
		err = errors.Join(err, d.verifier.Reload())
	}
	if err != nil {
		d.reloadFailures.Inc()
		d.Logger.Error(
			"reload failed; the previous version of the named files stays in use, unless they are missing or have no entry", "error", err)
		return
	}
	d.Logger.Info("credentials reloaded")
}
