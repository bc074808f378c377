package gateway

import (
	"lengthwise/internal/admin"
)

func (replica *replica) startAdminAPI() error {
	tlsConfig, err := replica.config.TLS.LoadConfig()
	if err != nil {
		return err
	}
	listener, err := replica.listen("admin", replica.addresses.Admin)
	if err != nil {
		return err
	}
	server := admin.NewServer(admin.Options{
		Name:   replica.addresses.Name,
		Secret: replica.secrets.ClusterSecret,
		TLS:    tlsConfig,
		Node:   replica.node,
		Cells:  replica.cells,
	})
	replica.addCloser("admin API", server.Close)
	go func() { replica.serveErrors <- server.Serve(listener) }()
	return nil
}
